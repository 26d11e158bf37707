package main

import (
	"context"
	"math"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"github.com/pinecrest-freight/salvor/bench/internal/must"
)

// counters are cumulative seconds, bytes and counts of a machine. The link and the disk are its busiest ones.
type counters struct {
	BusyCPU, IdleCPU, StolenCPU               float64
	SentBytes, ReceivedBytes, TCPSegments     float64
	DiskBusy, DiskReadBytes, DiskWrittenBytes float64
	// These two are 0 without a server, and ServerCPU starts over with it.
	ServerCPU, ServerResidentBytes float64
}

func (a *agent) sampleCounters(ctx context.Context) {
	for second := 0.0; a.sleepUntil(ctx, second); second = math.Floor(a.getElapsedSeconds()) + 1 {
		a.addRecord(record{Counters: readCounters(int(a.serverPID.Load()))})
	}
}

func readCounters(serverPID int) *counters {
	const diskSectorSize = 512
	roundSeconds := func(seconds float64) float64 { return math.Round(seconds*100) / 100 }
	system := must.Get(procfs.NewDefaultFS())
	cpu := must.Get(system.Stat()).CPUTotal
	c := &counters{
		BusyCPU: roundSeconds(cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ), IdleCPU: roundSeconds(cpu.Idle + cpu.Iowait), StolenCPU: cpu.Steal,
		TCPSegments: *must.Get(must.Get(system.Self()).Snmp()).OutSegs,
	}
	for _, link := range must.Get(system.NetDev()) {
		if float64(link.TxBytes) > c.SentBytes {
			c.SentBytes, c.ReceivedBytes = float64(link.TxBytes), float64(link.RxBytes)
		}
	}
	for _, disk := range must.Get(must.Get(blockdevice.NewDefaultFS()).ProcDiskstats()) {
		if writtenBytes := float64(disk.WriteSectors * diskSectorSize); writtenBytes > c.DiskWrittenBytes {
			c.DiskBusy, c.DiskReadBytes, c.DiskWrittenBytes = float64(disk.IOsTotalTicks)/1000, float64(disk.ReadSectors*diskSectorSize), writtenBytes
		}
	}
	if process, err := system.Proc(serverPID); err == nil {
		if status, err := process.Stat(); err == nil { // The server may just have been stopped.
			c.ServerCPU, c.ServerResidentBytes = status.CPUTime(), float64(status.ResidentMemory())
		}
	}
	return c
}
