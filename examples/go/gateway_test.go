package main

import "testing"

func TestFieldsKeepTheirBytes(t *testing.T) {
	got, err := Fields{"key": "\xff", "value": []byte("tea"), "delta": int64(1<<63 - 1)}.encode()
	want := `{"delta":9223372036854775807,"key":{"base64":"/w=="},"value":"tea"}`
	if string(got) != want {
		t.Fatalf("got %s, %v", got, err)
	}
}
