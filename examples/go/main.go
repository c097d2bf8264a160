// `berths serve` handles the store "berths" of host 0. `berths book BERTH` is an owner.
package main

import (
	"errors"
	"fmt"
	"log"
	"os"
)

// reserve gives a berth to whichever transaction asks first.
func reserve(txn *Txn, berth Data) (Data, error) {
	var found struct{ Value Data }
	if err := txn.Send("get", Fields{"key": berth, "for_update": true}, &found); err != nil {
		return nil, err
	}
	if found.Value != nil {
		return nil, &Problem{Kind: "rejected", Message: "that berth is taken"}
	}
	return Data("booked"), txn.Send("put", Fields{"key": berth, "value": txn.ID}, nil)
}

// book unloads ten crates at a berth, or does nothing if the berth is taken.
func book(gateway Gateway, berth string) error {
	var crates Data
	err := gateway.Transact(func(txn *Txn) (err error) {
		if crates, err = txn.Call(1, "inventory", Data("add tea 10")); err != nil {
			return err
		}
		_, err = txn.Call(0, "berths", Data(berth))
		return err
	})
	if err == nil {
		fmt.Printf("%s crates\n", crates)
	}
	return err
}

func main() {
	gateway := Gateway{URL: "http://127.0.0.1:7480", Password: os.Getenv("AMALGAM_GATEWAY_PASSWORD")}
	if url := os.Getenv("AMALGAM_GATEWAY"); url != "" {
		gateway.URL = url
	}
	err := errors.New("usage: berths serve | book BERTH")
	if len(os.Args) == 2 && os.Args[1] == "serve" {
		err = gateway.Serve("berths", reserve)
	} else if len(os.Args) == 3 && os.Args[1] == "book" {
		err = book(gateway, os.Args[2])
	}
	if err != nil {
		log.Fatal(err)
	}
}
