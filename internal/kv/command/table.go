package command

import (
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	setUsage    = "key value [NX|XX|IFEQ value] [GET] [EX|PX|EXAT|PXAT expiry|KEEPTTL]"
	expireUsage = "key expiry [NX|XX|GT|LT]"
	scanUsage   = "key cursor [MATCH pattern] [COUNT count]"
	limitUsage  = " [LIMIT offset count]"
)

// Names of the commands that a client of this package treats specially.
const (
	// NameOnce gives its transaction an idempotency ID, whose scope is the key.
	NameOnce = "SALVOR.ONCE"
	// NameVersion replies with the model.Watch.Version of each key.
	NameVersion = "SALVOR.VERSION"
)

// Table has every command that can be part of a transaction.
var Table = []*Spec{
	newSpec("PING", "[message]", read, runPing),
	newSpec("ECHO", "message", read, runPing),
	newSpec("UNWATCH", "", read, (*call).appendOK),
	newSpec(NameOnce, "key id", write, (*call).appendOK),
	newSpec(NameVersion, "key [key ...]", read, runVersion),
	newSpec("SALVOR.RECEIPT", "key", read, (*call).appendOK).withReply(ReplyReceipt),
	newSpec("SALVOR.ACCEPT", "key", write, runAcceptLoss),
	newSpec("SALVOR.REMAINING", "key cursor [COUNT count]", read, runScanRemaining),

	newPlainSpec("DEL", "key [key ...]", wire.OperationDelete, ReplyCount, nil),
	newPlainSpec("UNLINK", "key [key ...]", wire.OperationDelete, ReplyCount, nil),
	newPlainSpec("EXISTS", "key [key ...]", wire.OperationExists, ReplyCount, nil),
	newPlainSpec("TYPE", "key", wire.OperationExists, ReplyType, nil),
	newPlainSpec("EXPIRE", expireUsage, wire.OperationExpire, ReplyApplied, newExpireParser(relativeSeconds)),
	newPlainSpec("PEXPIRE", expireUsage, wire.OperationExpire, ReplyApplied, newExpireParser(relativeMilliseconds)),
	newPlainSpec("EXPIREAT", expireUsage, wire.OperationExpire, ReplyApplied, newExpireParser(absoluteSeconds)),
	newPlainSpec("PEXPIREAT", expireUsage, wire.OperationExpire, ReplyApplied, newExpireParser(absoluteMilliseconds)),
	newPlainSpec("PERSIST", "key", wire.OperationExpire, ReplyApplied, newFixedParser(wire.Options{Condition: wire.ConditionExpiring})),
	newPlainSpec("TTL", "key", wire.OperationTimeToLive, ReplySeconds, nil),
	newPlainSpec("PTTL", "key", wire.OperationTimeToLive, ReplyMilliseconds, nil),
	newSpec("EXPIRETIME", "key", read, newExpiryTime(absoluteSeconds)),
	newSpec("PEXPIRETIME", "key", read, newExpiryTime(absoluteMilliseconds)),

	newPlainSpec("GET", "key", wire.OperationGet, ReplyValue, nil),
	newPlainSpec("MGET", "key [key ...]", wire.OperationGet, ReplyValues, nil),
	newPlainSpec("STRLEN", "key", wire.OperationGet, ReplyLength, nil),
	newPlainSpec("SET", setUsage, wire.OperationSet, ReplyOK, parseSet),
	newPlainSpec("PUT", setUsage, wire.OperationSet, ReplyReceipt, parseSet),
	newPlainSpec("SETNX", "key value", wire.OperationSet, ReplyApplied, newFixedParser(wire.Options{Condition: wire.ConditionAbsent})),
	newPlainSpec("SETEX", "key expiry value", wire.OperationSet, ReplyOK, newExpiringSetParser(relativeSeconds)),
	newPlainSpec("PSETEX", "key expiry value", wire.OperationSet, ReplyOK, newExpiringSetParser(relativeMilliseconds)),
	newPlainSpec("GETSET", "key value", wire.OperationSet, ReplyValue, newFixedParser(wire.Options{ReturnsValue: true})),
	newPlainSpec("GETDEL", "key", wire.OperationDelete, ReplyValue, newFixedParser(wire.Options{ReturnsValue: true})),
	newPlainSpec("DELIFEQ", "key value", wire.OperationDelete, ReplyApplied, parseDeleteIfEqual),
	newSpec("GETEX", "key [EX|PX|EXAT|PXAT expiry|PERSIST]", readWrite, runGetAndExpire),
	newSpec("MSET", "key value [key value ...]", write, runSetMany).withReply(ReplyOK),
	newSpec("MSETNX", "key value [key value ...]", write, runSetManyIfAbsent),
	newSpec("APPEND", "key value", write, runAppend),
	newSpec("GETRANGE", "key start end", read, runGetRange),
	newSpec("SETRANGE", "key offset value", write, runSetRange),
	newSpec("INCR", "key", write, newIncrement(1)),
	newSpec("DECR", "key", write, newIncrement(-1)),
	newSpec("INCRBY", "key increment", write, newIncrement(1)),
	newSpec("DECRBY", "key decrement", write, newIncrement(-1)),
	newSpec("INCRBYFLOAT", "key increment", write, runIncrementByFloat),

	newSpec("HSET", "key field value [field value ...]", write, runHashSet),
	newSpec("HMSET", "key field value [field value ...]", write, runHashSet).withReply(ReplyOK),
	newSpec("HSETNX", "key field value", write, runHashSetIfAbsent),
	newSpec("HINCRBY", "key field increment", write, runHashIncrement),
	newSpec("HINCRBYFLOAT", "key field increment", write, runHashIncrementByFloat),
	newSpec("HDEL", "key field [field ...]", write, newRemoval(model.TypeHash)),
	newSpec("HGET", "key field", read, newLookup(model.TypeHash, (*call).appendOptional)),
	newSpec("HMGET", "key field [field ...]", read, newLookup(model.TypeHash, (*call).appendOptional)),
	newSpec("HEXISTS", "key field", read, newLookup(model.TypeHash, (*call).appendPresence)),
	newSpec("HSTRLEN", "key field", read, newLookup(model.TypeHash, (*call).appendLength)),
	newSpec("HLEN", "key", read, newLength(model.TypeHash)),
	newSpec("HGETALL", "key", read, newHashListing(true, true)),
	newSpec("HKEYS", "key", read, newHashListing(true, false)),
	newSpec("HVALS", "key", read, newHashListing(false, true)),
	newSpec("HRANDFIELD", "key [count] [WITHVALUES]", read, newSampling(model.TypeHash, "WITHVALUES")).withSeed(),
	newSpec("HSCAN", scanUsage+" [NOVALUES]", read, newScan(model.TypeHash)),

	newSpec("LPUSH", "key item [item ...]", write, newPush(left, true)),
	newSpec("RPUSH", "key item [item ...]", write, newPush(right, true)),
	newSpec("LPUSHX", "key item [item ...]", write, newPush(left, false)),
	newSpec("RPUSHX", "key item [item ...]", write, newPush(right, false)),
	newSpec("LPOP", "key [count]", readWrite, newPop(left)),
	newSpec("RPOP", "key [count]", readWrite, newPop(right)),
	newSpec("LMOVE", "source destination LEFT|RIGHT LEFT|RIGHT", readWrite, runListMove),
	newSpec("RPOPLPUSH", "source destination", readWrite, runListMove),
	newSpec("LSET", "key index item", write, runListSet),
	newSpec("LTRIM", "key start stop", write, runListTrim),
	newSpec("LREM", "key count item", write, runListRemove),
	newSpec("LINSERT", "key BEFORE|AFTER pivot item", write, runListInsert),
	newSpec("LLEN", "key", read, newLength(model.TypeList)),
	newSpec("LINDEX", "key index", read, runListIndex),
	newSpec("LPOS", "key item [RANK rank] [COUNT count] [MAXLEN length]", read, runListPosition),
	newSpec("LRANGE", "key start stop", read, runListRange),

	newSpec("SADD", "key member [member ...]", write, runSetAdd),
	newSpec("SREM", "key member [member ...]", write, newRemoval(model.TypeSet)),
	newSpec("SPOP", "key [count]", readWrite, runSetPop).withSeed(),
	newSpec("SMOVE", "source destination member", write, runSetMove),
	newSpec("SINTERSTORE", "destination key [key ...]", write, newSetOperation(intersection)),
	newSpec("SUNIONSTORE", "destination key [key ...]", write, newSetOperation(union)),
	newSpec("SDIFFSTORE", "destination key [key ...]", write, newSetOperation(difference)),
	newSpec("SINTER", "key [key ...]", read, newSetOperation(intersection)),
	newSpec("SUNION", "key [key ...]", read, newSetOperation(union)),
	newSpec("SDIFF", "key [key ...]", read, newSetOperation(difference)),
	newSpec("SMEMBERS", "key", read, newSetOperation(union)),
	newSpec("SISMEMBER", "key member", read, newLookup(model.TypeSet, (*call).appendPresence)),
	newSpec("SMISMEMBER", "key member [member ...]", read, newLookup(model.TypeSet, (*call).appendPresence)),
	newSpec("SRANDMEMBER", "key [count]", read, newSampling(model.TypeSet, "")).withSeed(),
	newSpec("SCARD", "key", read, newLength(model.TypeSet)),
	newSpec("SSCAN", scanUsage, read, newScan(model.TypeSet)),

	newSpec("ZADD", "key [NX|XX] [GT|LT] [CH] [INCR] score member [score member ...]", write, newSortedAdd(addOptions{})),
	newSpec("ZINCRBY", "key increment member", write, newSortedAdd(addOptions{increments: true})),
	newSpec("ZREM", "key member [member ...]", write, newRemoval(model.TypeSortedSet)),
	newSpec("ZPOPMIN", "key [count]", readWrite, newSortedPop(ascending)),
	newSpec("ZPOPMAX", "key [count]", readWrite, newSortedPop(descending)),
	newSpec("ZREMRANGEBYRANK", "key start stop", write, newRangeCount(byRank)),
	newSpec("ZREMRANGEBYSCORE", "key min max", write, newRangeCount(byScore)),
	newSpec("ZREMRANGEBYLEX", "key min max", write, newRangeCount(byMember)),
	newSpec("ZCOUNT", "key min max", read, newRangeCount(byScore)),
	newSpec("ZLEXCOUNT", "key min max", read, newRangeCount(byMember)),
	newSpec("ZRANGE", "key start stop [BYSCORE|BYLEX] [REV] [WITHSCORES]"+limitUsage, read, newRange(byOption, ascending)),
	newSpec("ZREVRANGE", "key start stop [WITHSCORES]", read, newRange(byRank, descending)),
	newSpec("ZRANGEBYSCORE", "key min max [WITHSCORES]"+limitUsage, read, newRange(byScore, ascending)),
	newSpec("ZREVRANGEBYSCORE", "key max min [WITHSCORES]"+limitUsage, read, newRange(byScore, descending)),
	newSpec("ZRANGEBYLEX", "key min max"+limitUsage, read, newRange(byMember, ascending)),
	newSpec("ZREVRANGEBYLEX", "key max min"+limitUsage, read, newRange(byMember, descending)),
	newSpec("ZRANK", "key member [WITHSCORE]", read, newRank(ascending)),
	newSpec("ZREVRANK", "key member [WITHSCORE]", read, newRank(descending)),
	newSpec("ZSCORE", "key member", read, newLookup(model.TypeSortedSet, (*call).appendStoredScore)),
	newSpec("ZMSCORE", "key member [member ...]", read, newLookup(model.TypeSortedSet, (*call).appendStoredScore)),
	newSpec("ZCARD", "key", read, newLength(model.TypeSortedSet)),
	newSpec("ZRANDMEMBER", "key [count] [WITHSCORES]", read, newSampling(model.TypeSortedSet, "WITHSCORES")).withSeed(),
	newSpec("ZSCAN", scanUsage+" [NOSCORES]", read, newScan(model.TypeSortedSet)),
}
