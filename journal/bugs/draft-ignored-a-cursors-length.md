# A draft ignored a cursor's `longest`

- **Found by:** a model that tested the clients.
- **Showed as:** A limit couldn't be drafted if the cursor had over 128 bytes.
- **Cause:** The shape with which the draft checks itself lacked that key.
- **Fix:** It has the key, and the draft sets it if the sample's cursor is long.
- **Test:** `a_limit_can_be_drafted_at_a_bank_with_long_cursors`.
- **Cost:** None.
