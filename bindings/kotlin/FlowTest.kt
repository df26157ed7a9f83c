// The built jar runs a borrower's flow, against the fleet and the bank that .ci/bindings starts.

import blindnotary.Expected
import blindnotary.Failure
import blindnotary.FlowSettings
import blindnotary.Resolve
import blindnotary.verify
import java.io.File
import java.util.Base64
import java.util.concurrent.Executors
import kotlin.coroutines.CoroutineContext
import kotlin.time.Duration.Companion.minutes
import kotlinx.coroutines.CoroutineDispatcher
import kotlinx.coroutines.CoroutineScope
import kotlinx.coroutines.Job
import kotlinx.coroutines.cancelAndJoin
import kotlinx.coroutines.coroutineScope
import kotlinx.coroutines.delay
import kotlinx.coroutines.launch
import kotlinx.coroutines.runBlocking
import kotlinx.coroutines.withTimeout
import org.json.JSONArray
import org.json.JSONObject

/** The app may dial only the taps' address, so they see all that it sends. */
class Stage(val bank: Tap, val notary: Tap) {
    val trust = listOf(read("fleet/trust.json"))
    val signed = signAsk(read("app.json"), "loan 7", notary.address)
    private val resolve = listOf(Resolve("*", bankPort.toUShort(), TAPS))
    val settings = FlowSettings("Ledgerlight", trust, listOf(read("template.pub")), listOf(TAPS), read("bank/ca.pem"), resolve)

    fun checkDelivered(app: TestApp) {
        val proof = Base64.getDecoder().decode(app.all("deliver").single().getJSONObject("delivery").getString("proof"))
        val expected = Expected(trust, template = read("app.json"), bind = "loan 7", cacert = read("bank/ca.pem"))
        val verdict = verify(proof, expected)
        check(verdict.valid && verdict.fields == mapOf("holder" to read("ann.name"))) { verdict }
        check(verdict.atLeast == mapOf("balance" to "5000.00") && app.actions.last()["type"] == "close") { verdict }
    }
}

/** Like Android's `Main.immediate`: one thread, on which a coroutine that is woken runs at once. */
object Immediate : CoroutineDispatcher() {
    private val thread = Executors.newSingleThreadExecutor { Thread(it, "screen").apply { isDaemon = true } }

    override fun isDispatchNeeded(context: CoroutineContext) = Thread.currentThread().name != "screen"

    override fun dispatch(context: CoroutineContext, block: Runnable) = thread.execute(block)
}

fun hasFlowThread() = File("/proc/self/task").listFiles()!!.any { runCatching { read("$it/comm") }.getOrNull() == "blindnotary\n" }

/** No test may leave a connection or the library's thread behind. */
fun test(name: String, steps: suspend CoroutineScope.(Stage) -> Unit) = runBlocking(Immediate) {
    println(name)
    val node = JSONArray(read("fleet/nodes.json")).items().map { it as JSONObject }.first { it["role"] == "notary" }
    Tap(bankPort).use { bank ->
        Tap(node.getString("addr").substringAfter(':').toInt()).use { notary ->
            withTimeout(3.minutes) {
                coroutineScope { steps(Stage(bank, notary)) }
                while (hasFlowThread() || !bank.isIdle() || !notary.isIdle()) delay(10)
            }
        }
    }
}

/** Stops a flow in the midst of a session, and then gives it all that it would need to go on. */
suspend fun CoroutineScope.interrupt(stage: Stage, stop: suspend (TestApp, Job) -> Unit) {
    val app = TestApp(stage.settings, stage.signed).apply { storeCounts = {} }
    val running = launch { app.flow.run(app) }
    app.agree()
    app.logIn("ann", isSeen = false)
    app.awaitCount()
    while (!hasFlowThread() || stage.notary.sent.isEmpty()) delay(10)
    stop(app, running)
    val actions = app.actions.toList()
    app.all("store_counts").forEach { app.send("counts_stored", "id" to it["id"]) }
    while (hasFlowThread() || !stage.bank.isIdle()) delay(10)
    check(!stage.bank.hasSeenRequest())
    check(app.actions == actions && actions.last()["type"] == "wipe") { app.actions.map { it["type"] } }
}

/** Runs a flow until its request has reached a bank that stalls, cancels it, and gives the counts on its disk. */
suspend fun CoroutineScope.loseSession(stage: Stage, app: TestApp, logIn: () -> Unit): JSONObject {
    stage.bank.isStalling = true
    val running = launch { app.flow.run(app) }
    app.agree()
    logIn()
    while (!stage.bank.hasSeenRequest() && !app.isSpent()) delay(10)
    running.cancelAndJoin()
    while (hasFlowThread() || !stage.bank.isIdle()) delay(10)
    check(app.actions.last()["type"] == "wipe" && app.all("deliver").isEmpty())
    return app.all("store_counts").lastOrNull()?.getJSONObject("counts") ?: json()
}

fun TestApp.isSpent() = all("show").any { "login_spent" in "${it.getJSONObject("screen")["kind"]}" }

fun JSONObject.mostLost() = getJSONObject("logins").run { names()!!.items().maxOf { getJSONObject("$it").getInt("lost") } }

fun main() {
    test("A borrower agrees, logs in and shares") { stage ->
        val app = TestApp(stage.settings, stage.signed)
        val running = launch { app.flow.run(app) }
        app.agree()
        val consent = "${app.all("show").first()}"
        check("This app can read your login" in consent && "relay" !in consent) { consent }
        app.logIn("ann")
        val review = app.reach("review")
        check(read("ann.name") in "$review" && app.all("deliver").isEmpty())
        app.press(review, "share")
        running.join()
        stage.checkDelivered(app)
        check(stage.bank.hasSeenRequest())
        val counts = app.all("store_counts").map { it.getJSONObject("counts") }
        check(counts.any { "${it["logins"]}" != "{}" } && counts.all { "${it["hashes"]}" == "{}" }) { counts }
    }

    test("A request waits for its count to be stored") { stage ->
        val app = TestApp(stage.settings, stage.signed)
        val store = app.storeCounts.also { app.storeCounts = {} }
        launch { app.flow.run(app) }
        app.agree()
        app.logIn("ann", isSeen = false)
        app.awaitCount()
        // Without the gate, the request would leave in this time on any but a busy machine.
        delay(2000)
        check(!stage.bank.hasSeenRequest())
        app.storeCounts = store
        app.all("store_counts").forEach { store(it["id"]) }
        app.press(app.reach("review"), "leave")
        check(stage.bank.hasSeenRequest())
    }

    test("Cancelling the coroutine stops the session") { interrupt(it) { _, running -> running.cancelAndJoin() } }

    test("So does cancelling the flow") { stage ->
        interrupt(stage) { app, running ->
            app.flow.cancel()
            running.join()
        }
    }

    test("A session that is cancelled after its request has left counts in later flows, until a new login") { stage ->
        lateinit var session: JSONObject
        val first = TestApp(stage.settings, stage.signed)
        var counts = loseSession(stage, first) { session = first.logIn("ann", isSeen = false) }
        while (true) {
            stage.bank.sent.clear()
            val next = TestApp(stage.settings, stage.signed, "$counts")
            val later = loseSession(stage, next) { next.showAccounts(session) }
            if (next.isSpent()) break
            check(later.mostLost() in counts.mostLost() + 1..3) { "$counts, then $later" }
            counts = later
        }
        // An app that read its disk before the other flows had written it.
        val stale = TestApp(stage.settings, stage.signed)
        loseSession(stage, stale) { stale.showAccounts(session) }
        check(stale.isSpent() && !stage.bank.hasSeenRequest()) { "a spent login was sent again" }

        stage.bank.isStalling = false
        val afresh = TestApp(stage.settings, stage.signed, "$counts")
        val running = launch { afresh.flow.run(afresh) }
        afresh.agree()
        afresh.logIn("ann", isSeen = false)
        afresh.press(afresh.reach("review"), "share")
        running.join()
        stage.checkDelivered(afresh)
    }

    test("A proof that didn't arrive is delivered by the next flow, with no login") { stage ->
        val first = TestApp(stage.settings, stage.signed).apply { isMarketUp = false }
        val running = launch { first.flow.run(first) }
        first.agree()
        first.logIn("ann", isSeen = false)
        first.press(first.reach("review"), "share")
        first.reach("undelivered")
        running.cancelAndJoin()
        val (counts, parcels) = listOf("counts", "parcels").map { "${first.all("store_$it").last()[it]}" }
        val second = TestApp(stage.settings, stage.signed, counts, parcels)
        second.flow.run(second)
        stage.checkDelivered(second)
    }

    test("The bank gets no request if a count can't be stored") { stage ->
        val app = TestApp(stage.settings, stage.signed).apply { storeCounts = { error("the disk is full") } }
        val running = launch { app.flow.run(app) }
        app.agree()
        app.logIn("ann")
        val trouble = app.reach("internal")
        check("the disk is full" in "$trouble") { trouble }
        app.press(trouble, "leave")
        running.join()
        while (!stage.bank.isIdle()) delay(10)
        check(!stage.bank.hasSeenRequest())
    }

    test("An ask can't name a notary outside the app's sites") { stage ->
        val app = TestApp(stage.settings.copy(fleetSites = listOf("127.0.0.1")), stage.signed)
        launch { app.flow.run(app) }
        app.agree()
        app.logIn("ann")
        val trouble = app.reach("service_silent")
        check("wasn't built with $TAPS" in "$trouble" && stage.notary.sent.isEmpty()) { trouble }
        app.press(trouble, "leave")
    }

    test("Mistakes are refused, and no login is quoted") { stage ->
        suspend fun refusal(app: TestApp) = (runCatching { app.flow.run(app) }.exceptionOrNull() as Failure).message
        val (first, second) = List(2) { TestApp(stage.settings, stage.signed) }
        val running = launch { first.flow.run(first) }
        first.reach("consent")
        val malformed = thrown { first.send("cookies", "id" to 1, "headers" to "id=hush") }.message
        check("expected a sequence" in malformed && "hush" !in malformed) { malformed }
        check("another flow is running" in refusal(second))
        running.cancelAndJoin()
        check("run already" in refusal(first))
        second.flow.cancel()
        second.flow.run(second)
        check(second.actions.map { it["type"] } == listOf("wipe"))
        File("ask.json").writeText(stage.signed)
    }
}
