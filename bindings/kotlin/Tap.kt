import java.io.ByteArrayOutputStream
import java.net.InetAddress
import java.net.ServerSocket
import java.net.Socket
import java.nio.ByteBuffer
import java.util.concurrent.ConcurrentHashMap
import kotlin.concurrent.thread

const val TAPS = "127.0.0.2"

/** Forwards a port of [TAPS] to the same port of 127.0.0.1, and keeps what each client sends. */
class Tap(port: Int) : AutoCloseable {
    private val listener = ServerSocket(port, 50, InetAddress.getByName(TAPS))
    val address = "$TAPS:$port"
    val sent = ConcurrentHashMap<Socket, ByteArrayOutputStream>()

    /** Whether a client hears nothing more once it has sent a request, so that its session is lost. */
    @Volatile var isStalling = false
    private val accepting = thread(isDaemon = true) {
        while (true) {
            val client = runCatching(listener::accept).getOrNull() ?: break
            val kept = ByteArrayOutputStream()
            sent[client] = kept
            val server = Socket("127.0.0.1", port)
            thread(isDaemon = true) { client.use { copy(client, server, kept) } }
            thread(isDaemon = true) { server.use { copy(server, client, null) { isStalling && hasRequest(kept) } } }
        }
    }

    private fun copy(from: Socket, to: Socket, kept: ByteArrayOutputStream?, isMuted: () -> Boolean = { false }) {
        val buffer = ByteArray(1 shl 16)
        while (true) {
            val length = runCatching { from.getInputStream().read(buffer) }.getOrDefault(-1)
            if (length < 0) break
            kept?.write(buffer, 0, length)
            if (!isMuted()) runCatching { to.getOutputStream().write(buffer, 0, length) }
        }
        if (!isMuted()) runCatching(to::shutdownOutput)
    }

    /** Whether every client has hung up. */
    fun isIdle() = sent.keys.all { it.isClosed }

    fun hasSeenRequest() = sent.values.any(::hasRequest)

    /** Whether there is a TLS record of application data that is as long as the template's requests. */
    private fun hasRequest(kept: ByteArrayOutputStream): Boolean {
        val bytes = ByteBuffer.wrap(kept.toByteArray())
        val records = generateSequence(0) { it + 5 + bytes.getShort(it + 3) }.takeWhile { it + 5 <= bytes.limit() }
        return records.any { bytes[it].toInt() == 23 && bytes.getShort(it + 3) > 800 }
    }

    override fun close() {
        listener.close()
        accepting.join()
    }
}
