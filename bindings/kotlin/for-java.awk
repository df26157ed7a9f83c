# Reads the Kotlin that UniFFI wrote, and writes what Java needs besides. Java has no default arguments, and can't call
# anything that has an unsigned type. So each record with either gets a builder, and each unsigned field or
# method a getter.

BEGIN {
    print "@file:JvmName(\"Unsigned\")\npackage blindnotary"
    print "private fun upTo(most: ULong, value: Long): Long ="
    print "    value.also { require(it >= 0 && it.toULong() <= most) { \"$it isn't from 0 to $most\" } }"
    print "fun budget(sessionsLost: Long) = Budget(upTo(UInt.MAX_VALUE.toULong(), sessionsLost).toUInt())"
    print "fun picks(of: Map<String, Int>) = of.mapValues { upTo(UInt.MAX_VALUE.toULong(), it.value.toLong()).toUInt() }"
}

/^public interface [A-Za-z]+Interface / {
    object = $3
    sub(/Interface$/, "", object)
}

object && /^ +fun `[A-Za-z]+`\(\): kotlin\.U(Byte|Short|Int|Long)\??$/ {
    name = $2
    sub(/\(\):$/, "", name)
    nullable = $3 ~ /\?$/ ? "?" : ""
    print "fun " name "(of: " object "): Long" nullable " = of." name "()" nullable ".toLong()"
}

/^}/ {
    object = ""
}

/^data class / {
    record = $3
    parameters = arguments = setters = ""
    needs_builder = 0
}

record && /^ +val / {
    name = $2
    sub(/:$/, "", name)
    type = $0
    sub(/^[^:]*: /, "", type)
    has_default = sub(/ = .*/, "", type)
    sub(/ +$/, "", type)
    value = name
    if (type ~ /^kotlin\.U(Byte|Short|Int|Long)\??$/) {
        nullable = sub(/\?$/, "", type) ? "?" : ""
        sub(/^kotlin\./, "", type)
        value = "upTo(" type ".MAX_VALUE.toULong(), " name ").to" type "()"
        type = "Long"
        print "fun " name "(of: " record "): Long" nullable " = of." name nullable ".toLong()"
        needs_builder = 1
    }
    if (has_default) {
        # A null that is passed by mistake must not switch a check off.
        sub(/\?$/, "", type)
        setters = setters "    fun " name "(" name ": " type ") = apply { built = built.copy(" name " = " value ") }\n"
        needs_builder = 1
    } else {
        parameters = parameters name ": " type ", "
        arguments = arguments name " = " value ", "
    }
}

record && /^\)/ {
    if (needs_builder) {
        print "class " record "Builder(" parameters ") {"
        print "    private var built = " record "(" arguments ")"
        print setters "    fun build(): " record " = built\n}"
    }
    record = ""
}
