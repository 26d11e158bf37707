package admin

import (
	"encoding/json"
	"net/http"
)

// WriteJSON answers an HTTP request with status and the JSON encoding of body.
func WriteJSON(writer http.ResponseWriter, status int, body any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(body) // A failure means that the caller has gone.
}
