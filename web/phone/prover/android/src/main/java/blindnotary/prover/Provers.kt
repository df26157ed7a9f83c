package blindnotary.prover

import blindnotary.BorrowerFlow
import blindnotary.FlowHost
import blindnotary.FlowSettings
import blindnotary.Resolve
import blindnotary.uniffiEnsureInitialized
import java.util.UUID
import java.util.concurrent.ConcurrentHashMap
import java.util.concurrent.Executors
import org.json.JSONObject

/** A process runs one flow at a time, so the next waits here while a cancelled one ends. */
private val runs = Executors.newSingleThreadExecutor { Thread(it, "flows").apply { isDaemon = true } }

/**
 * Runs flows in the native library, with the messages of the package's WebView (`FromProver` in src/messages.ts).
 * It needs nothing of Android. `resolve` is for tests.
 */
class Provers(private val resolve: List<Resolve> = emptyList()) {
    private val open = ConcurrentHashMap<String, Prover>()

    /** The id of a new prover, or null if the app has no library for this processor. */
    fun open(): String? {
        try {
            uniffiEnsureInitialized()
        } catch (missing: LinkageError) {
            return null
        }
        return UUID.randomUUID().toString().also { open[it] = Prover() }
    }

    /** Takes a flow's start, and then its events. */
    fun tell(id: String, message: String) {
        open[id]?.tell(message)
    }

    /** Gives `hear` the prover's new messages, one a line, once there is any, or null once it is closed. */
    fun next(id: String, hear: (String?) -> Unit) {
        open[id]?.next(hear) ?: hear(null)
    }

    /** Once this returns, the prover writes nothing more to a notary or the bank. */
    fun close(id: String) {
        open.remove(id)?.close()
    }

    fun closeAll() = open.keys.forEach(::close)

    private inner class Prover : FlowHost {
        private var flow: BorrowerFlow? = null
        private val unheard = mutableListOf("""{"ready":true}""")
        private var listener: ((String?) -> Unit)? = null
        private var isClosed = false

        @Synchronized
        fun tell(message: String) = orBreak { flow?.send(message) ?: start(JSONObject(message)) }

        @Synchronized
        fun next(hear: (String?) -> Unit) {
            when {
                isClosed -> hear(null)
                unheard.isEmpty() -> listener = hear
                else -> hear(unheard.joinToString("\n").also { unheard.clear() })
            }
        }

        @Synchronized
        fun close() {
            isClosed = true
            unheard.clear()
            flow?.cancel()
            listener?.invoke(null)
        }

        override fun act(action: String) = say("""{"action":$action,"secret":"${UUID.randomUUID()}"}""")

        private fun start(start: JSONObject) {
            // If the start has failed, the events that follow it are no second start.
            if (isClosed || !start.has("settings")) return
            val given = start.getJSONObject("settings")
            val texts = { name: String -> given.getJSONArray(name).run { List(length(), ::getString) } }
            val authority = given.opt("testAuthority") as? String
            val name = given.getString("name")
            val settings = FlowSettings(name, texts("trust"), texts("templateKeys"), texts("fleetSites"), authority, resolve)
            val asked = start.getJSONObject("asked")
            val (counts, parcels) = listOf("counts", "parcels").map { "${start[it]}" }
            val started = BorrowerFlow(settings, "${asked["signed"]}", asked.getString("origin"), counts, parcels)
            flow = started
            runs.execute { orBreak { started.runAndWait(this) } }
        }

        @Synchronized
        private fun say(message: String) {
            if (isClosed) return
            val hear = listener
            listener = null
            if (hear == null) unheard.add(message) else hear(message)
        }

        private fun orBreak(step: () -> Unit) {
            runCatching(step).onFailure { say("${JSONObject().put("broken", it.message ?: "$it")}") }
        }
    }
}
