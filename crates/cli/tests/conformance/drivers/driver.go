// The driver for the client of the Go example. It is built beside a copy of that.
package main

import (
	"bufio"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"
)

var gateway = Gateway{os.Getenv("AMALGAM_GATEWAY"), os.Getenv("AMALGAM_GATEWAY_PASSWORD")}

var owned *Txn

func number(word string) int {
	parsed, _ := strconv.Atoi(word)
	return parsed
}

func resolve(id string) (string, error) {
	for ; ; time.Sleep(10 * time.Millisecond) {
		request, _ := http.NewRequest(http.MethodGet, gateway.URL+"/v1/outcomes/"+id, nil)
		request.Header.Set("Authorization", "Bearer "+gateway.Password)
		response, err := client.Do(request)
		if err != nil {
			return "", err
		}
		var known struct{ Outcome string }
		err = json.NewDecoder(response.Body).Decode(&known)
		response.Body.Close()
		if known.Outcome != "undecided" {
			return map[string]string{"took_effect": "committed", "no_effect": "aborted"}[known.Outcome], err
		}
	}
}

func obey(words []string) (string, error) {
	switch words[0] {
	case "begin":
		if owned != nil {
			_ = owned.post("abort", Fields{}, nil)
		}
		owned = &Txn{gateway: gateway}
		err := gateway.post("transactions", http.Header{}, Fields{"timeout_ms": number(words[1])}, owned)
		return owned.ID, err
	case "call":
		request, _ := hex.DecodeString(words[3])
		reply, err := owned.Call(number(words[1]), words[2], request)
		return hex.EncodeToString(reply), err
	case "commit":
		return "", owned.finish(nil)
	case "resolve":
		return resolve(words[1])
	}
	return "", owned.post(words[0], Fields{}, nil)
}

func both(txn *Txn, host int, service, requests string) (Data, error) {
	first, second, _ := strings.Cut(strings.ReplaceAll(requests, ", ", "; "), " & ")
	var reply Data
	done := make(chan error)
	go func() {
		var err error
		reply, err = txn.Call(host, service, Data(first))
		done <- err
	}()
	rest, err := txn.Call(host, service, Data(second))
	if other := <-done; other != nil {
		err = other
	}
	return append(reply, rest...), err
}

func step(txn *Txn, words []string) (Data, error) {
	var got struct {
		Value   Data
		Added   bool
		Entries []struct{ Key, Value Data }
	}
	switch verb := words[0]; verb {
	case "put", "append":
		return nil, txn.Send(verb, Fields{"key": words[1], "value": words[2]}, nil)
	case "delete":
		return nil, txn.Send(verb, Fields{"key": words[1]}, nil)
	case "get":
		err := txn.Send(verb, Fields{"key": words[1]}, &got)
		if got.Value == nil {
			return Data("none"), err
		}
		return got.Value, err
	case "add":
		err := txn.Send(verb, Fields{"key": words[1], "delta": number(words[2]), "min": 0}, &got)
		return Data(strconv.FormatBool(got.Added)), err
	case "scan":
		err := txn.Send(verb, Fields{"prefix": words[1]}, &got)
		for _, entry := range got.Entries {
			got.Value = fmt.Appendf(got.Value, "%s=%s,", entry.Key, entry.Value)
		}
		return got.Value, err
	case "call":
		return txn.Call(number(words[1]), words[2], Data(strings.Join(words[3:], " ")))
	case "both":
		return both(txn, number(words[1]), words[2], strings.Join(words[3:], " "))
	case "reject":
		return nil, &Problem{Kind: "rejected", Message: "no"}
	}
	return nil, errors.New("the handler was told to fail")
}

func handle(txn *Txn, request Data) (result Data, err error) {
	if strings.HasPrefix(string(request), "=") || strings.HasPrefix(string(request), "\xff") {
		return request, nil
	}
	for _, each := range strings.Split(string(request), "; ") {
		if result, err = step(txn, strings.Split(each, " ")); err != nil {
			break
		}
	}
	return result, err
}

func main() {
	if os.Args[1] == "store" {
		log.Fatal(gateway.Serve(os.Args[2], handle))
	}
	lines := bufio.NewScanner(os.Stdin)
	lines.Buffer(nil, 4<<20)
	for lines.Scan() {
		answer, err := obey(strings.Split(lines.Text(), " "))
		switch p := problem(err); {
		case err == nil:
			fmt.Println("ok", answer)
		case p.Kind == "":
			log.Fatal(err)
		case p.Kind == "rejected":
			fmt.Println(p.Kind, p.Message)
		default:
			fmt.Println(p.Kind, p.Reason)
		}
	}
}
