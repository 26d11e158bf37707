package main

import (
	"context"
	"log"
	"math"
	"net"
	"slices"
	"strconv"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"github.com/pinecrest-freight/salvor/bench/internal/must"
)

// counters are cumulative seconds, bytes and counts of a machine. The disk is the one with the most writes.
type counters struct {
	BusyCPU, IdleCPU, StolenCPU               float64
	SentBytes, ReceivedBytes, SentPackets     float64
	DiskBusy, DiskReadBytes, DiskWrittenBytes float64
	// These two are 0 without a server, and ServerCPU starts over with it.
	ServerCPU, ServerResidentBytes float64
}

func (a *agent) sampleCounters(ctx context.Context) {
	linkName := findLink(a.plan.Machines[0])
	for second := 0.0; a.sleepUntil(ctx, second); second = math.Floor(a.getElapsedSeconds()) + 1 {
		a.addRecord(record{Counters: readCounters(linkName, int(a.serverPID.Load()))})
	}
}

// findLink returns the name of the network interface that leads to peer. It sends nothing.
func findLink(peer machine) string {
	connection := must.Get(net.Dial("udp", net.JoinHostPort(peer.Host, strconv.Itoa(peer.Port))))
	defer connection.Close()
	source := connection.LocalAddr().(*net.UDPAddr).IP
	for _, link := range must.Get(net.Interfaces()) {
		if slices.ContainsFunc(must.Get(link.Addrs()), func(address net.Addr) bool { return address.(*net.IPNet).IP.Equal(source) }) {
			return link.Name
		}
	}
	log.Fatalf("no network interface has the address %v", source)
	return ""
}

func readCounters(linkName string, serverPID int) *counters {
	const diskSectorSize = 512
	roundSeconds := func(seconds float64) float64 { return math.Round(seconds*100) / 100 }
	system := must.Get(procfs.NewDefaultFS())
	cpu, link := must.Get(system.Stat()).CPUTotal, must.Get(system.NetDev())[linkName]
	c := &counters{
		BusyCPU: roundSeconds(cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ), IdleCPU: roundSeconds(cpu.Idle + cpu.Iowait), StolenCPU: cpu.Steal,
		SentBytes: float64(link.TxBytes), ReceivedBytes: float64(link.RxBytes), SentPackets: float64(link.TxPackets),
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
