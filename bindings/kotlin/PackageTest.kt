// The built jar does the main job, against the fleet and the bank that .ci/bindings starts.

import blindnotary.Budget
import blindnotary.Disclosure
import blindnotary.Expected
import blindnotary.Failure
import blindnotary.PageRequest
import blindnotary.Prover
import blindnotary.ProverSettings
import blindnotary.Resolve
import blindnotary.verify
import java.io.File

fun read(name: String): String = File(name).readText()

fun thrown(call: () -> Any): Failure = runCatching(call).exceptionOrNull() as Failure

fun main() {
    val port = System.getenv("BANK_PORT").toUShort()
    val ca = read("bank/ca.pem")
    val trust = listOf(read("fleet/trust.json"))
    val template = read("template.json")
    val allow = listOf(
        "harbor.test",
        "GET api.harbor.test/v2/me",
        "GET api.harbor.test/v2/statement",
        "GET api.harbor.test/v2/customers/{{customer}}/accounts",
    )
    val settings = ProverSettings(listOf(read("fleet/client.toml")), ca, listOf(Resolve("*", port, "127.0.0.1")))

    Prover(settings).use { prover ->
        fun prove(text: String, user: String, loan: String) =
            prover.proveTemplate(text, mapOf("token" to read(user)), loan, allow = allow, willReview = true).file

        val proof = prove(template, "ann", "loan 1")
        val expected = Expected(trust, template = template, bind = "loan 1", cacert = ca)
        val verdict = verify(proof, expected)
        check(verdict.valid && verdict.fields == mapOf("holder" to read("ann.name"))) { verdict }
        check(verdict.atLeast == mapOf("checking" to "5000.00")) { verdict }
        check(thrown { verify(proof, expected.copy(bind = "loan 2")) }.reason() == "bind")
        check(thrown { verify(proof.copyOf(proof.size - 1), expected) }.kind() != "policy")
        val none = listOf<String>()
        for (emptied in with(expected) {
            listOf(copy(crl = none), copy(certificateKeys = none), copy(certificateNames = none), copy(templateKeys = none))
        }) {
            check("is empty" in thrown { verify(proof, emptied) }.message)
        }
        check(thrown { verify(proof, expected.copy(crl = expected.crl + ca)) }.message.contains("of its own"))
        check(thrown { verify(proof, expected.copy(certificateNames = listOf("other.test"))) }.kind() == "policy")

        prover.startTemplate(template, "loan 1", allow = allow, willReview = true).use { pending ->
            pending.loginSubmitted()
            check(verify(pending.finish(mapOf("token" to read("ann"))).file, expected).valid)
        }

        val ofTable = """{"version": 4, "requests": [{"url": "https://api.harbor.test:$port/v2/statement",
            "headers": {"Authorization": "Bearer {{token}}"}, "content_type": "application/json", "document": "Latest",
            "table": {"partial": true, "dates": {"like": "2026-12-31"}, "amounts": {"like": "1234.56"},
                "json": {"customer": "{account}", "name": "{value}", "currency": "USD", "next": "{value}", "rows": [
                    {"id": "{id}", "on": "{date}", "code": "{value}", "amount": "{amount}", "memo": "{memo}"}]}}}]}"""
        val table = verify(prove(ofTable, "ann", "loan 1"), expected.copy(template = ofTable)).tables.single()
        check(!table.whole && table.rows.size == 20 && table.rows[9].amount == "2500.00") { table }

        val poor = thrown { prove(template, "bob", "loan 3") }
        check(poor.reason() == "unmet") { poor }
        check("5000" in poor.message) { poor }

        val changed = prove(read("old.json"), "ann", "loan 1")
        val ofOld = expected.copy(template = read("old.json"))
        check(thrown { verify(changed, ofOld) }.reason() == "changed")
        check(verify(changed, ofOld.copy(amendments = listOf(read("amendment.json")))).valid)

        val url = "https://api.harbor.test:$port/v2/me"
        val page = PageRequest(url, mapOf("Authorization" to "Bearer ${read("ann")}"))
        check(read("ann") !in "$page" && "ticket" !in "$settings")
        val name = prover.prove(page, Disclosure(reveal = listOf("/name"), agree = listOf("layout"))).file
        val ofPage = Expected(trust, url = url, cacert = ca)
        check(thrown { verify(name, ofPage) }.reason() == "part")
        check(verify(name, ofPage.copy(inspect = true)).fields == mapOf("/name" to read("ann.name")))

        val pdf = PageRequest("https://harbor.test:$port/terms.pdf", mapOf("Authorization" to "Bearer ${read("eve")}"))
        val whole = Disclosure(reveal = listOf("body"))
        val first = prover.prove(pdf, whole)
        val body = verify(first.file, Expected(trust, url = pdf.url, cacert = ca)).body
        check(body?.toString(Charsets.ISO_8859_1) == "%PDF-1.4\n%\u00e2\u00e3\u00cf\u00d3\n%%EOF\n")
        check(first.advice == null)
        thrown { prover.prove(pdf.copy(url = "${pdf.url}?cut=9"), whole) }
        check(prover.prove(pdf, whole).advice == "log_in_again")

        Budget().use { budget ->
            val cut = pdf.copy(url = "${pdf.url}?cut=9")
            val kinds = listOf(null, null, "random").map { thrown { prover.prove(cut, whole, budget = budget, secrets = it) }.kind() }
            check(kinds == listOf("truncated", "login_spent", "truncated") && budget.sessionsLost() == 2u) { kinds }
            check(prover.prove(pdf, whole, budget = budget).advice == null)
        }
    }
    println("The Kotlin package proves and verifies.")
}
