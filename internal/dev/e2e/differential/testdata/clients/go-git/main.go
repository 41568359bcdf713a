// Command go-git is the go-git client of clients.txt.
package main

import (
	"fmt"
	"log"
	"os"

	"github.com/go-git/go-git/v5"
	"github.com/go-git/go-git/v5/config"
)

func main() {
	if err := runCommand(os.Args[1], os.Args[2], os.Args[3:]); err != nil {
		log.Fatal(err)
	}
}

func runCommand(command, directory string, arguments []string) error {
	if command == "clone" || command == "clone-shallow" {
		options := &git.CloneOptions{URL: arguments[0]}
		if command == "clone-shallow" {
			options.Depth = 1
		}
		_, err := git.PlainClone(directory, false, options)
		return err
	}
	repository, err := git.PlainOpen(directory)
	if err != nil {
		return err
	}
	switch command {
	case "fetch":
		return repository.Fetch(&git.FetchOptions{})
	case "push":
		refspec := config.RefSpec(arguments[0] + ":" + arguments[1])
		return repository.Push(&git.PushOptions{RefSpecs: []config.RefSpec{refspec}})
	}
	return fmt.Errorf("unknown command %q", command)
}
