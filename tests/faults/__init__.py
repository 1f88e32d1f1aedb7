"""The fault test: records what clients send and get back while nodes fail, and checks the record against the promises."""
