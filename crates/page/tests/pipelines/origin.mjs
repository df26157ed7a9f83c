// Answers /KIND/TEXT with TEXT as its body, in the framing that KIND names. A request's own body is left unread.
import { createServer } from "node:http";

createServer((request, response) => {
  const [, kind = "", text = ""] = request.url.split("/").map(decodeURIComponent);
  response.setHeader("Content-Type", "application/json");
  response.setHeader("Set-Cookie", "visit=1");
  if (kind === "hints") response.writeEarlyHints({ link: "</a>; rel=preload" });
  if (/^\d+$/.test(kind)) response.statusCode = Number(kind);
  if (kind === "trailers") response.setHeader("Trailer", "Server-Timing").addTrailers({ "Server-Timing": "a" });
  if (kind !== "chunks" && kind !== "trailers") return response.end(text);
  response.write(text.slice(0, 7));
  // A later request's answer is ready first, and must wait its turn.
  setTimeout(() => response.end(text.slice(7)), 1);
}).listen(Number(process.argv[2]), "127.0.0.1");
