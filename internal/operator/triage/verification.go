package triage

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
)

// UnverifiedWarning states the consequence of unverified tables.
const UnverifiedWarning = "any key may be in a bad block, so KEEP THE OTHER DISKS"

// VerificationProgress sums the loss reports whose tables are not verified.
type VerificationProgress struct {
	// ReportCount includes VerifyingCount, the reports whose tables are being read. The bytes are those of the latter.
	ReportCount    int   `json:"reports"`
	VerifyingCount int   `json:"verifying"`
	TotalBytes     int64 `json:"bytes_total"`
	VerifiedBytes  int64 `json:"bytes_verified"`
}

// AddReport counts loss, which may be nil, if its tables are not verified.
func (p *VerificationProgress) AddReport(loss *api.Loss) {
	if loss == nil || !loss.HasUnverifiedTables() {
		return
	}
	p.ReportCount++
	if loss.IsVerifyingTables() {
		p.VerifyingCount++
		p.TotalBytes, p.VerifiedBytes = p.TotalBytes+loss.Tables.TotalBytes, p.VerifiedBytes+loss.Tables.VerifiedBytes
	}
}

func explainTables(tables *api.TableVerification) string {
	total := humanize.Bytes(uint64(tables.TotalBytes))
	switch recovery.TableState(tables.State) {
	case recovery.TablesVerified:
		return fmt.Sprintf("verified (%s read); the report has every lost block", total)
	case recovery.TablesVerifying:
		return fmt.Sprintf("UNVERIFIED, %s of %s read so far: %s", humanize.Bytes(uint64(tables.VerifiedBytes)), total, UnverifiedWarning)
	default:
		return "UNVERIFIED: " + UnverifiedWarning
	}
}
