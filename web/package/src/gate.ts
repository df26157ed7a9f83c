// Keeps WebSockets from sending while a flow's count of lost sessions is being stored.

export class Gate {
  #state: "open" | "held" | "shut" = "open";
  #waiting: (() => void)[] = [];

  hold(): void {
    this.#state = "held";
  }

  /** Without `maySend`, all that was held is dropped, and so is all that follows. Sockets still close. */
  release(maySend: boolean): void {
    this.#state = maySend ? "open" : "shut";
    for (const step of this.#waiting.splice(0)) step();
  }

  /** Makes a socket obey this gate. */
  guard(socket: WebSocket): WebSocket {
    const send = socket.send.bind(socket);
    const close = socket.close.bind(socket);
    let held = 0;
    socket.send = (data) => {
      held++;
      this.#pass(() => {
        held--;
        if (this.#state === "open" && socket.readyState === socket.OPEN) send(data);
      });
    };
    socket.close = () => this.#pass(close);
    // A relay isn't expected to answer what hasn't left.
    const unsent = () =>
      held + (Reflect.get(Object.getPrototypeOf(socket) as object, "bufferedAmount", socket) as number);
    return Object.defineProperty(socket, "bufferedAmount", { get: unsent });
  }

  #pass(step: () => void): void {
    if (this.#state === "held") this.#waiting.push(step);
    else step();
  }
}
