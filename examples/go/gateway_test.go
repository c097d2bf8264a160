package main

import (
	"net/http"
	"net/http/httptest"
	"path"
	"testing"
)

func TestFieldsKeepTheirBytes(t *testing.T) {
	got, err := Fields{"key": "\xff", "value": []byte("tea"), "delta": int64(1<<63 - 1)}.encode()
	want := `{"delta":9223372036854775807,"key":{"base64":"/w=="},"value":"tea"}`
	if string(got) != want {
		t.Fatalf("got %s, %v", got, err)
	}
}

func TestNestedFieldsKeepTheirBytes(t *testing.T) {
	put := map[string]any{"key": "\xff", "value": []byte("tea")}
	got, err := Fields{"operations": []Fields{{"put": put}}, "once": nil}.encode()
	want := `{"once":null,"operations":[{"put":{"key":{"base64":"/w=="},"value":"tea"}}]}`
	if string(got) != want {
		t.Fatalf("got %s, %v", got, err)
	}
	if got, err := (Fields{"calls": []struct{ Request []byte }{{}}}).encode(); err == nil {
		t.Fatalf("a struct became %s", got)
	}
}

func TestNothingCommitsEarlyOrAfterAProxysError(t *testing.T) {
	sent := ""
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		sent += path.Base(r.URL.Path) + " "
		if sent == "transactions call " {
			w.WriteHeader(http.StatusBadGateway)
		}
		_, _ = w.Write([]byte(`{"error": "Bad Gateway", "handle": "h"}`))
	}))
	defer proxy.Close()
	err := Gateway{URL: proxy.URL}.Transact(func(txn *Txn) error {
		_ = txn.Send("call", Fields{}, nil)
		_ = txn.Send("checkpoint", Fields{}, nil)
		return nil
	})
	if err != nil || sent != "transactions call abort transactions call commit " {
		t.Fatalf("sent %s, %v", sent, err)
	}
}
