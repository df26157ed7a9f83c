// An app that hosts a flow, and the marketplace behind it. An HTTP client plays the WebView and the bank's script.

import blindnotary.BorrowerFlow
import blindnotary.FlowHost
import blindnotary.FlowSettings
import java.io.File
import java.net.URI
import java.net.http.HttpClient
import java.net.http.HttpRequest
import java.net.http.HttpResponse
import java.security.KeyFactory
import java.security.KeyStore
import java.security.Signature
import java.security.cert.CertificateFactory
import java.security.spec.PKCS8EncodedKeySpec
import java.util.Base64
import java.util.concurrent.CopyOnWriteArrayList
import javax.net.ssl.SSLContext
import javax.net.ssl.TrustManagerFactory
import kotlinx.coroutines.channels.Channel
import org.json.JSONArray
import org.json.JSONObject

const val ORIGIN = "https://apply.example"
val bankPort = System.getenv("BANK_PORT").toInt()

fun json(vararg fields: Pair<String, Any?>) = JSONObject().apply { fields.forEach { put(it.first, it.second) } }

fun JSONArray.items() = List(length(), ::get)

/** What a marketplace's back end sends its app. */
fun signAsk(template: String, bind: String, notary: String): String {
    val der = Base64.getMimeDecoder().decode(read("fleet/issuer/identity.key").replace(Regex("-----.*-----"), ""))
    val key = KeyFactory.getInstance("Ed25519").generatePrivate(PKCS8EncodedKeySpec(der))
    val base64 = Base64.getUrlEncoder().withoutPadding()
    fun token(type: String, claims: JSONObject): String {
        val header = json("alg" to "EdDSA", "typ" to type, "kid" to read("fleet/issuer/identity.cert").trim())
        claims.put("exp", System.currentTimeMillis() / 1000 + 900)
        val text = listOf(header, claims).joinToString(".") { base64.encodeToString("$it".toByteArray()) }
        val signer = Signature.getInstance("Ed25519")
        signer.initSign(key)
        signer.update(text.toByteArray())
        return "$text.${base64.encodeToString(signer.sign())}"
    }
    val ask = json("version" to 1, "template" to template, "bind" to bind, "origin" to ORIGIN)
    // An ask must name a relay, though a native app dials none.
    ask.put("notaries", JSONArray().put(notary)).put("relays", JSONArray().put("ws://$notary"))
    return json("ask" to token("ask+jwt", ask), "ticket" to token("JWT", json("tenant" to "market", "jti" to "1"))).toString()
}

class TestApp(settings: FlowSettings, signed: String, counts: String? = null, parcels: String? = null) : FlowHost {
    val flow = BorrowerFlow(settings, signed, ORIGIN, counts, parcels)
    val actions = CopyOnWriteArrayList<JSONObject>()
    var isMarketUp = true

    /** Gets only the counts that have a session in them. The others are stored at once. */
    var storeCounts = { id: Any -> send("counts_stored", "id" to id) }
    private val unseen = Channel<JSONObject>(Channel.UNLIMITED)
    private var lastRequest = 0

    fun send(type: String, vararg fields: Pair<String, Any?>) = flow.send(json("type" to type, *fields).toString())

    override fun act(action: String) {
        val given = JSONObject(action)
        actions += given
        unseen.trySend(given)
        when (given["type"]) {
            "open_bank" -> send("bank_opened")
            "store_counts" -> if (hasCount(given)) storeCounts(given["id"]) else send("counts_stored", "id" to given["id"])
            "deliver" -> send("delivered", "arrived" to isMarketUp)
            // This bank's login is a token, and its page makes the template's requests itself.
            "read_cookies" -> send("cookies", "id" to given["id"], "headers" to JSONArray(given.getJSONArray("queries").items().map { "" }))
            "fetch" -> send("fetched", "id" to given["id"])
        }
    }

    fun all(type: String) = actions.filter { it["type"] == type }

    suspend fun next(type: String): JSONObject {
        while (true) unseen.receive().let { if (it["type"] == type) return it }
    }

    private fun hasCount(action: JSONObject) = "lost" in "$action"

    suspend fun awaitCount() {
        while (!hasCount(next("store_counts"))) continue
    }

    /** Waits for a screen of this kind. Any other trouble fails the test. */
    suspend fun reach(kind: String): JSONObject {
        while (true) {
            val screen = next("show").getJSONObject("screen")
            if (kind in "${screen["kind"]}") return screen
            check(screen["kind"] is String) { screen }
        }
    }

    fun press(screen: JSONObject, choice: String) = send("pressed", "screen" to screen["id"], "choice" to choice, "checked" to true)

    suspend fun agree() {
        press(reach("consent"), "agree")
        next("open_bank")
    }

    /** `isSeen` says whether the flow hears of the password's POST, and so does its handshakes ahead. */
    fun logIn(user: String, isSeen: Boolean = true) =
        script("/v2/sessions", "Content-Type" to "application/json", json("user" to user), isSeen).also(::showAccounts)

    fun showAccounts(session: JSONObject) {
        val login = "Authorization" to "Bearer ${session["token"]}"
        script("/v2/me", login)
        script("/v2/customers/${session["customer"]}/accounts?view=all", login)
    }

    private fun script(path: String, header: Pair<String, String>, body: JSONObject? = null, isSeen: Boolean = true): JSONObject {
        val builder = HttpRequest.newBuilder(URI("https://api.harbor.test:$bankPort$path")).header(header.first, header.second)
        val sent = builder.apply { if (body != null) POST(HttpRequest.BodyPublishers.ofString("$body")) }.build()
        val response = browser.send(sent, HttpResponse.BodyHandlers.ofString())
        if (isSeen) {
            val request = json("id" to "${++lastRequest}", "window" to 1, "kind" to "script", "method" to sent.method())
            request.put("url", "${sent.uri()}").put("initiator", "https://www.harbor.test:$bankPort")
            send("request_begun", "request" to request)
            send("request_sent", "request" to request, "headers" to JSONArray().put(JSONArray(header.toList())))
            send("answered", "request" to request, "status" to response.statusCode())
        }
        return JSONObject(response.body())
    }
}

private val browser: HttpClient by lazy {
    val store = KeyStore.getInstance(KeyStore.getDefaultType()).apply { load(null) }
    store.setCertificateEntry("bank", CertificateFactory.getInstance("X.509").generateCertificate(File("bank/ca.pem").inputStream()))
    val trust = TrustManagerFactory.getInstance("PKIX").apply { init(store) }
    val tls = SSLContext.getInstance("TLS").apply { init(null, trust.trustManagers, null) }
    HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).proxy(HttpClient.Builder.NO_PROXY).sslContext(tls).build()
}
