package client

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"time"

	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Condition is what must be true of a key for a write to be applied.
type Condition uint8

// Conditions.
const (
	IfAbsent  = Condition(wire.ConditionAbsent)
	IfPresent = Condition(wire.ConditionPresent)
	// IfEqual requires the value Request.Expected.
	IfEqual = Condition(wire.ConditionEqual)
)

// NoExpiry is the TTL of a key that never expires.
const NoExpiry time.Duration = wire.NoExpiry

// PutIfAbsent is Put unless key exists. It reports whether it has set the key.
func (c *Client) PutIfAbsent(ctx context.Context, key, value []byte) (isApplied bool, receipt Receipt, err error) {
	return c.executeConditional(ctx, Request{Operation: OperationSet, Key: key, Value: value, Condition: IfAbsent})
}

// PutIfEqual is Put if key has the value expected. It reports whether it has set the key.
func (c *Client) PutIfEqual(ctx context.Context, key, value, expected []byte) (isApplied bool, receipt Receipt, err error) {
	return c.executeConditional(ctx, Request{Operation: OperationSet, Key: key, Value: value, Condition: IfEqual, Expected: expected})
}

// DeleteIfEqual is Delete if key has the value expected. It reports whether it has removed the key.
func (c *Client) DeleteIfEqual(ctx context.Context, key, expected []byte) (isApplied bool, receipt Receipt, err error) {
	return c.executeConditional(ctx, Request{Operation: OperationDelete, Key: key, Condition: IfEqual, Expected: expected})
}

// Expire makes key expire after ttl, which must be positive. It reports whether key exists.
func (c *Client) Expire(ctx context.Context, key []byte, ttl time.Duration) (isApplied bool, receipt Receipt, err error) {
	if ttl <= 0 {
		return false, Receipt{}, fmt.Errorf("%w: TTL %v is not positive", ErrInvalid, ttl)
	}
	return c.executeConditional(ctx, Request{Operation: OperationExpire, Key: key, TTL: ttl})
}

// Persist removes the expiry of key, and reports whether it had one.
func (c *Client) Persist(ctx context.Context, key []byte) (isApplied bool, receipt Receipt, err error) {
	return c.executeConditional(ctx, Request{Operation: OperationExpire, Key: key})
}

// GetTTL returns the time until key expires or NoExpiry, and whether key exists.
func (c *Client) GetTTL(ctx context.Context, key []byte) (ttl time.Duration, found bool, err error) {
	result := c.Execute(ctx, Request{Operation: OperationTTL, Key: key})
	return result.TTL, result.Found, result.Err
}

func (c *Client) executeConditional(ctx context.Context, request Request) (isApplied bool, receipt Receipt, err error) {
	result := c.Execute(ctx, request)
	return result.Err == nil && !result.ConditionFailed, result.Receipt, result.Err
}

// convertOptions returns nil for a plain request.
func convertOptions(request *Request) (*wire.Options, error) {
	hasTTL, hasTime := request.TTL != 0, !request.ExpiresAt.IsZero()
	switch {
	case request.Condition > IfEqual:
		return nil, fmt.Errorf("%w: unknown condition %d", ErrInvalid, request.Condition)
	case request.Condition != IfEqual && len(request.Expected) > 0:
		return nil, fmt.Errorf("%w: only IfEqual takes an expected value", ErrInvalid)
	case request.TTL < 0:
		return nil, fmt.Errorf("%w: TTL %v is negative", ErrInvalid, request.TTL)
	case hasTTL && hasTime || request.KeepTTL && (hasTTL || hasTime):
		return nil, fmt.Errorf("%w: only one of TTL, ExpiresAt and KeepTTL may be set", ErrInvalid)
	case request.Operation != OperationExpire && request.Condition == 0 && !hasTTL && !hasTime && !request.KeepTTL && !request.ReturnPrevious:
		return nil, nil
	case !wire.Operation(request.Operation).IsWrite():
		return nil, fmt.Errorf("%w: only a write takes a condition, an expiry or ReturnPrevious", ErrInvalid)
	}
	options := &wire.Options{
		Condition: wire.Condition(request.Condition), Expected: bytes.Clone(request.Expected), ReturnsValue: request.ReturnPrevious,
	}
	switch {
	case hasTTL:
		options.ExpiryKind, options.Expiry = wire.ExpiryRelative, 1+(request.TTL-1).Milliseconds()
	case hasTime:
		options.ExpiryKind, options.Expiry = wire.ExpiryAbsolute, convertExpiryTime(request.ExpiresAt)
	case request.KeepTTL:
		options.ExpiryKind = wire.ExpiryKeep
	case request.Operation == OperationExpire && request.Condition == 0:
		options.Condition = wire.ConditionExpiring
	}
	return options, nil
}

// convertExpiryTime returns Unix milliseconds. It saturates: an overflow into the past would delete the key.
func convertExpiryTime(expiresAt time.Time) int64 {
	switch seconds := expiresAt.Unix(); {
	case seconds >= math.MaxInt64/1000:
		return math.MaxInt64
	case seconds < 0:
		return 0
	}
	return expiresAt.UnixMilli()
}

func convertTTL(milliseconds int64) time.Duration {
	if milliseconds == wire.NoExpiry {
		return NoExpiry
	}
	return time.Duration(min(milliseconds, math.MaxInt64/int64(time.Millisecond))) * time.Millisecond
}
