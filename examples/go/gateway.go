package main

// A client for `amalgam gateway`, with no dependencies. Copy it into your project.

import (
	"bytes"
	"encoding/json"
	"errors"
	"math/rand"
	"net/http"
	"net/url"
	"reflect"
	"strconv"
	"sync/atomic"
	"time"
	"unicode/utf8"
)

const patience = 30 * time.Second

// Fields is the body of a request.
type Fields map[string]any

// encode treats strings and byte slices as Data, at any depth. By itself, encoding/json would replace
// a string's invalid UTF-8, and write a byte slice as base64 that the gateway takes for text.
func (f Fields) encode() ([]byte, error) {
	body, err := exact(reflect.ValueOf(f))
	if err != nil {
		return nil, err
	}
	return json.Marshal(body)
}

// exact copies a value, with Data in place of each string and byte slice.
func exact(value reflect.Value) (copied any, err error) {
	if !value.IsValid() {
		return nil, nil
	}
	switch own := value.Interface().(type) {
	case json.Marshaler, json.Number:
		return own, nil
	}
	switch value.Kind() {
	case reflect.String:
		return Data(value.String()), nil
	case reflect.Interface, reflect.Pointer:
		return exact(value.Elem())
	case reflect.Slice, reflect.Array:
		if value.Type().Elem().Kind() == reflect.Uint8 {
			data := make(Data, value.Len())
			for i := range data {
				data[i] = byte(value.Index(i).Uint())
			}
			return data, nil
		}
		list := make([]any, value.Len())
		for i := 0; i < len(list) && err == nil; i++ {
			list[i], err = exact(value.Index(i))
		}
		return list, err
	case reflect.Map:
		fields := map[string]any{}
		for entry := value.MapRange(); err == nil && entry.Next(); {
			fields[entry.Key().String()], err = exact(entry.Value())
		}
		return fields, err
	case reflect.Struct:
		return nil, errors.New("a struct's bytes would be garbled: use Fields for " + value.Type().String())
	}
	return value.Interface(), nil
}

// Data is any bytes, in the form in which the gateway takes and gives them. Null becomes nil.
type Data []byte

// MarshalJSON writes text as a string, and other bytes as base64.
func (d Data) MarshalJSON() ([]byte, error) {
	if utf8.Valid(d) {
		return json.Marshal(string(d))
	}
	return json.Marshal(map[string][]byte{"base64": d})
}

// UnmarshalJSON reads either form.
func (d *Data) UnmarshalJSON(encoded []byte) error {
	if encoded[0] == '"' {
		var text string
		err := json.Unmarshal(encoded, &text)
		*d = Data(text)
		return err
	}
	var binary struct{ Base64 []byte }
	err := json.Unmarshal(encoded, &binary)
	*d = binary.Base64
	return err
}

// Problem is the gateway's error. A handler returns one of kind "rejected" to turn its call down.
type Problem struct {
	Kind                string `json:"error"`
	Message, Reason, ID string
	Retry               bool
}

func (p *Problem) Error() string { return p.Kind + ": " + p.Message }

// statuses has the status of each of the gateway's errors. "refused" has any other from 400 to 499.
var statuses = map[string]int{"aborted": 409, "unchanged": 409, "rejected": 422, "unavailable": 503, "unknown": 504}

// problem finds the Problem in an error. It is empty if there is none.
func problem(err error) *Problem {
	found := &Problem{}
	errors.As(err, &found)
	return found
}

// beforeCommit turns a lost response into a reason to abort and try again.
func beforeCommit(err error) error {
	if err == nil || problem(err).Kind != "" {
		return err
	}
	return &Problem{Kind: "aborted", Reason: "failure", Retry: true, Message: err.Error()}
}

// Gateway says where the gateway is.
type Gateway struct{ URL, Password string }

var client = http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256, IdleConnTimeout: time.Minute}, Timeout: time.Minute}

// post sends one request. Any error but a Problem means that the response was lost.
func (g Gateway) post(path string, header http.Header, body Fields, answer any) error {
	encoded, err := body.encode()
	if err != nil {
		return &Problem{Kind: "refused", Message: err.Error()}
	}
	request, err := http.NewRequest(http.MethodPost, g.URL+"/v1/"+path, bytes.NewReader(encoded))
	if err != nil {
		return &Problem{Kind: "refused", Message: err.Error()}
	}
	request.Header = header
	request.Header.Set("Authorization", "Bearer "+g.Password)
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return json.NewDecoder(response.Body).Decode(&answer)
	}
	var failure struct {
		Problem
		Retry *bool
	}
	if err := json.NewDecoder(response.Body).Decode(&failure); err != nil {
		return err
	}
	isRefusal := failure.Kind == "refused" && response.StatusCode/100 == 4
	if failure.Retry == nil || !isRefusal && statuses[failure.Kind] != response.StatusCode {
		return errors.New("a response was not the gateway's: " + response.Status)
	}
	failure.Problem.Retry = *failure.Retry
	return &failure.Problem
}

// Txn is an owner's or a handler's part in a transaction.
type Txn struct {
	Handle, ID string
	Age        uint64
	CalledBy   *Identity `json:"called_by"` // These three are for a handler.
	OwnedBy    *Identity `json:"owned_by"`
	ReadOnly   bool      `json:"read_only"`
	gateway    Gateway
	abort      atomic.Pointer[Problem]
	answered   atomic.Int64
	sent       atomic.Int64
	underWay   atomic.Int64
}

// Identity is a process, as the daemon of its host vouches for it.
type Identity struct {
	User, Server string
	UID, Host    uint32
}

// Send sends an operation, such as "get" or "put". After a lost response all others fail.
func (t *Txn) Send(operation string, body Fields, answer any) error {
	switch operation {
	case "commit", "checkpoint", "hand-over":
		// The work may run again, so no part of it may commit early.
		return &Problem{Kind: "refused", Message: "work under Transact cannot " + operation}
	case "reply":
		t.vetoUnawaited()
	case "keep-alive":
	default:
		t.underWay.Add(1)
		defer t.underWay.Add(-1)
	}
	if abort := t.abort.Load(); abort != nil {
		return abort
	}
	err := beforeCommit(t.post(operation, body, answer))
	if p := problem(err); p.Kind == "aborted" {
		t.abort.Store(p)
	}
	return err
}

// vetoUnawaited aborts if a request is still on its way, since the rest could commit without it.
func (t *Txn) vetoUnawaited() {
	if t.underWay.Load() > 0 {
		t.abort.CompareAndSwap(nil, &Problem{Kind: "aborted", Reason: "vetoed", Message: "a request was not awaited"})
	}
}

// Call calls a service, which thereby joins the transaction.
func (t *Txn) Call(host int, service string, request Data) (Data, error) {
	var returned struct{ Reply Data }
	err := t.Send("call", Fields{"host": host, "service": service, "request": request}, &returned)
	return returned.Reply, err
}

// post counts the answers. By that count, a gateway notices that it has been rolled back, and by
// the request's number, that something has sent it twice.
func (t *Txn) post(operation string, body Fields, answer any) error {
	header := http.Header{"Amalgam-Answered": {strconv.FormatInt(t.answered.Load(), 10)}}
	header.Set("Amalgam-Request", strconv.FormatInt(t.sent.Add(1), 10))
	err := t.gateway.post("transactions/"+t.Handle+"/"+operation, header, body, answer)
	if (err == nil || problem(err).Kind == "rejected") && operation != "keep-alive" {
		t.answered.Add(1)
	}
	return err
}

// Transact runs work in a transaction and commits it. It may run several times, and one run at most takes effect.
func (g Gateway) Transact(work func(*Txn) error) error {
	begin := Fields{}
	for end := time.Now().Add(patience); ; time.Sleep(time.Duration(rand.Intn(50)) * time.Millisecond) {
		txn := &Txn{gateway: g}
		err := beforeCommit(g.post("transactions", http.Header{}, begin, txn))
		if err == nil || begin["age"] == nil {
			begin["age"] = txn.Age
		}
		if err == nil {
			err = txn.finish(work(txn))
		}
		if p := problem(err); !p.Retry && p.Kind != "unavailable" || time.Now().After(end) {
			return err
		}
	}
}

// finish commits, or aborts if the work has failed.
func (t *Txn) finish(err error) error {
	if err == nil {
		t.vetoUnawaited()
	}
	if abort := t.abort.Load(); abort != nil {
		err = abort
	}
	if err != nil {
		// An error such as "out of stock" counts only if what the work has read still stands.
		if doubt := t.Send("confirm", Fields{}, nil); problem(doubt).Retry {
			err = doubt
		} else if doubt != nil && problem(doubt).Kind != "aborted" {
			err = beforeCommit(errors.New(doubt.Error()))
		}
		_ = t.post("abort", Fields{}, nil) // Otherwise the idle timer aborts it.
		return err
	}
	// Unlike a call, a commit may be sent again until its outcome is known.
	for end := time.Now().Add(patience); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if err := t.post("commit", Fields{}, nil); err == nil || statuses[problem(err).Kind] == http.StatusConflict {
			return err
		}
	}
	return &Problem{Kind: "unknown", Message: t.ID + " may have committed", ID: t.ID}
}

// Serve handles the calls to one of the gateway's services, through restarts of the gateway.
func (g Gateway) Serve(service string, handler func(*Txn, Data) (Data, error)) error {
	for {
		var next struct {
			Call *struct {
				Txn
				Request Data
			}
		}
		err := g.post("services/"+url.PathEscape(service)+"/next-call", http.Header{}, Fields{}, &next)
		switch call := next.Call; {
		case problem(err).Kind == "refused":
			return err
		case err != nil:
			time.Sleep(100 * time.Millisecond)
		case call != nil:
			call.gateway = g
			go func() { call.answer(handler(&call.Txn, call.Request)) }()
		}
	}
}

func (t *Txn) answer(reply Data, err error) {
	if err == nil {
		err = t.Send("reply", Fields{"reply": reply}, nil)
	} else if p := problem(err); p.Kind == "rejected" {
		err = t.Send("reply", Fields{"reject": p.Message}, nil)
	}
	if err != nil {
		abort := Fields{"reason": "vetoed", "message": err.Error()}
		if reason := problem(err).Reason; reason != "" {
			abort["reason"] = reason
		}
		_ = t.post("reply", Fields{"abort": abort}, nil) // This fails if the call is over already.
	}
}
