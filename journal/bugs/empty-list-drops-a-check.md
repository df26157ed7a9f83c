# An empty list switched a lender's check off

**Found by** a model that tested the npm package.

**How it showed.** `verify` with `crl: []`, `certificateKeys: []` or `certificateNames: []` checked nothing and said valid. A lender
whose folder of lists had been emptied wouldn't notice.

**Cause.** An empty list looked like an absent option. [The fix for `templateKeys`](template-keys-ignored.md) covered only that one.

**Fix.** In npm all four are a usage error when empty. The lender's page leaves `crl` out when it has none.

In Python and Kotlin the empty list was the default, so the library couldn't tell that it had been given. Each package now
puts a marker in as the default, and the library refuses an empty list. If a package fails to do so, every call is refused.

**Rejected.** UniFFI's only other default for a list is null. A `None` that was passed by mistake would then drop the check,
where today it is a `TypeError`.

**Cost.** A caller who passed an empty list on purpose must leave the option out. In Python and Kotlin, one who added to the default,
as in `expected.crl.append(...)`, must pass a whole list: that loop would check nothing on the day when it adds nothing.

**Tests.** The empty lists in `web/package/test/package.test.ts` and `bindings/kotlin/PackageTest.kt`, and
`test_a_list_that_is_empty_or_none_switches_no_check_off` in Python. With the fix undone, the Python and Kotlin tests were both seen to fail.
