"""The fault test: records what clients send and receive while nodes fail, and checks it against the promises."""
