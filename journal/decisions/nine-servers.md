# The daily peak on nine servers

**Question.** Does one cluster of nine 8-core servers hold 40,000 transactions a second from 5,000 connections, and how far is its p99 from that of a bare
chain of the same round trips? What do clients see when the leader, a page server or a zone fails at that rate, and how many transactions of the interactive
form do the same servers carry?

One machine cannot answer this. It runs 66,000 a second in a closed loop, but without a network's packet limits, the batching and compression that only
remote connections use, or a machine that loses power. The last runs on separate machines precede the event loops, detached blocks, the health model and lock recovery.

The smallest cluster is the nine servers, an object store, two client machines and one for analysts.
