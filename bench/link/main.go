// Link is a TCP proxy that models the link to an object store. All replies share its bandwidth, and each request waits for its latency.
package main

import (
	"flag"
	"log"
	"net"
	"sync"
	"time"
)

// burstDuration of the bandwidth may pass at once, which absorbs late timers.
const burstDuration = 2 * time.Millisecond

func main() {
	listen, target := flag.String("listen", "", "address to accept connections on"), flag.String("target", "", "address of the store")
	bandwidth, latency := flag.Float64("bandwidth", 1250, "MB/s of all replies"), flag.Duration("latency", 0, "delay of each request")
	flag.Parse()
	listener, err := net.Listen("tcp", *listen)
	var mutex sync.Mutex
	var idleAt time.Time
	delayReply := func(size int) {
		mutex.Lock()
		if earliest := time.Now().Add(-burstDuration); idleAt.Before(earliest) {
			idleAt = earliest
		}
		idleAt = idleAt.Add(time.Duration(float64(size) * 1000 / *bandwidth))
		delay := time.Until(idleAt)
		mutex.Unlock()
		time.Sleep(delay)
	}
	for err == nil {
		var client, store net.Conn
		if client, err = listener.Accept(); err == nil {
			store, err = net.Dial("tcp", *target)
		}
		if err == nil {
			go forwardBytes(store, client, func(int) { time.Sleep(*latency) })
			go forwardBytes(client, store, delayReply)
		}
	}
	log.Fatal(err)
}

func forwardBytes(to, from net.Conn, delay func(size int)) {
	defer to.Close()
	buffer := make([]byte, 256<<10)
	for {
		size, err := from.Read(buffer)
		delay(size)
		if _, writeErr := to.Write(buffer[:size]); err != nil || writeErr != nil {
			return
		}
	}
}
