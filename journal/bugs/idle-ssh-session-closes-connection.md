# An idle SSH session closed its whole connection

- **Found by** the second core tester (a model), in the code.
- **Symptom.** With `ControlMaster`, a session that stalled for 15 minutes ended the transfers of the other sessions.
- **Cause.** The idle timeout of a session closed the socket.
- **Fix.** It cancels that command and closes its channel. The socket is closed once no other session is active, because a client need not confirm the close.
- **Test.** `TestIdleSessionClosesItsConnectionOnlyIfItIsTheLast`, with the Go client.
