// Gives jvm.ts the calls that ProverModule.java gives an app, as lines of JSON. The arguments are the banks' ports.

import blindnotary.Resolve
import blindnotary.prover.Provers
import org.json.JSONObject

fun main(ports: Array<String>) {
    val provers = Provers(ports.map { Resolve("*", it.toUShort(), "127.0.0.1") })
    for (line in generateSequence(::readLine)) {
        val call = JSONObject(line)
        val answer = { value: String? -> println(JSONObject().put("call", call["call"]).put("value", value ?: JSONObject.NULL)) }
        val args = call.getJSONArray("args")
        when (call["name"]) {
            "open" -> answer(provers.open())
            "tell" -> provers.tell(args.getString(0), args.getString(1)).also { answer(null) }
            "next" -> provers.next(args.getString(0), answer)
            "close" -> provers.close(args.getString(0)).also { answer(null) }
        }
    }
}
