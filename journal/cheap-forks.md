# A fork for each agent

## Problem

A load test made one fork per agent. Each fork of a source with 100,000 branches kept its refs twice, once in a slot that is never deleted.
A cold checkout of a fork read ten times the bytes of its source's, and collecting one deleted fork read the log of every other.

## The model

[forks-model.py](forks-model.py) checks a source and its fork with every interleaving of their steps, and fails without each of its ten rules.
