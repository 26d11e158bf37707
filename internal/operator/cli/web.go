package cli

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/operator/web"
)

func newWebCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "web [--port N]",
		Short: "Serve a read-only page about the cluster on loopback, until SIGINT",
		Long: `Serve a read-only page about the cluster on 127.0.0.1, until SIGINT or SIGTERM.
The page reads the cluster with this command's credentials, so its URL has a random path. From another machine,
forward the port with ssh -L.`,
	}
	port := command.Flags().Uint16("port", 0, "loopback port `N` (default a free one)")
	return newOperatorCommand(command, func(o operation) error {
		listener, err := net.Listen("tcp", net.JoinHostPort("127.0.0.1", strconv.Itoa(int(*port))))
		if err != nil {
			return err
		}
		defer listener.Close()
		handler, path := web.NewHandler(o.client, o.cluster)
		url := "http://" + listener.Addr().String() + path
		printURL := func(output io.Writer) { fmt.Fprintf(output, "Open %s\n", url) }
		if err := printResult(o.Command, map[string]string{"url": url}, printURL); err != nil {
			return err
		}
		server := &http.Server{Handler: handler, ReadHeaderTimeout: 10 * time.Second}
		defer context.AfterFunc(o.Context(), func() { server.Close() })()
		if err := server.Serve(listener); o.Context().Err() == nil {
			return err
		}
		return nil
	})
}
