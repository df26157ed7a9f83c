openapi: 3.0.3
info:
  title: blindnotary verify
  version: "1"
  description: >-
    Checks a borrower's proof against the trust files and templates that the service holds.
    Each answer is what `blindnotary verify --json` prints. Later releases may add keys.
paths:
  /v1/verify:
    post:
      operationId: verify
      summary: Verify a proof
      description: It changes nothing, so it is safe to repeat. Lend only if `valid` is true.
      parameters:
        - name: bind
          in: query
          description: Your reference for the application, from your own records. A template needs it.
          schema: { type: string, minLength: 1 }
          example: loan 7
        - name: template
          in: query
          description: With `--templates`, the name of the template's file, without `.json`.
          schema: { type: string, minLength: 1 }
        - name: value
          in: query
          description: NAME=TEXT, for each input that the template leaves to the application.
          schema: { type: array, items: { type: string, pattern: "=" } }
        - name: arrived
          in: query
          description: When you received the proof, from your own records. Its age is judged as of then.
          schema: { type: string, format: date-time }
      requestBody:
        description: The proof's file.
        required: true
        content:
          application/octet-stream:
            schema: { type: string, format: binary }
      responses:
        "200":
          description: The proof is valid, or under `--inspect` genuine.
          content: { application/json: { schema: { $ref: "#/components/schemas/Report" } } }
        "400":
          description: The request is wrong. The kind is `usage`.
          content: { application/json: { schema: { $ref: "#/components/schemas/Refusal" } } }
        "404":
          description: There is no such template. The kind is `not_found`.
          content: { application/json: { schema: { $ref: "#/components/schemas/Refusal" } } }
        "408":
          description: The proof didn't arrive within 30 seconds. The kind is `timeout`.
          content: { application/json: { schema: { $ref: "#/components/schemas/Refusal" } } }
        "413":
          description: The proof is larger than `--max-proof-mib`. The kind is `too_long`.
          content: { application/json: { schema: { $ref: "#/components/schemas/Refusal" } } }
        "422":
          description: The proof is refused.
          content: { application/json: { schema: { $ref: "#/components/schemas/Refusal" } } }
        "500":
          description: A fault in the service. The kind is `internal`.
          content: { application/json: { schema: { $ref: "#/components/schemas/Refusal" } } }
        "503":
          description: There is no verdict yet, since the service is `busy` or can't use a `file` of its own.
          headers:
            Retry-After: { description: Seconds to wait., required: true, schema: { type: integer } }
          content: { application/json: { schema: { $ref: "#/components/schemas/Refusal" } } }
  /v1/amendments:
    parameters:
      - { name: template, in: query, required: true, description: As for a proof., schema: { type: string } }
    get:
      operationId: accepted
      summary: List the accepted changes of a template in `--templates`
      security: [{ onlineKey: [] }]
      responses: &amended
        "200":
          description: Every change that is accepted now.
          content:
            application/json:
              schema:
                type: object
                required: [changes]
                properties: { changes: { type: array, items: { $ref: "#/components/schemas/Change" } } }
        default:
          description: As for a proof, or 401 with the kind `unauthorized`.
          content: { application/json: { schema: { $ref: "#/components/schemas/Refusal" } } }
    post:
      operationId: accept
      summary: Accept a change
      security: [{ onlineKey: [] }]
      requestBody:
        description: One of a refusal's `changes`.
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Change" } } }
      responses: *amended
    delete:
      operationId: withdraw
      summary: Withdraw a change
      security: [{ onlineKey: [] }]
      parameters:
        - { name: id, in: query, required: true, description: The change's., schema: { type: string } }
      responses: *amended
  /healthz:
    get:
      operationId: health
      summary: Whether the service runs
      responses:
        "200": { description: It does., content: { text/plain: { schema: { type: string } } } }
  /readyz:
    get:
      operationId: readiness
      summary: Whether the trust files can be read
      responses:
        "200": { description: They can., content: { text/plain: { schema: { type: string } } } }
        "503": { description: Why they can't., content: { text/plain: { schema: { type: string } } } }
  /metrics:
    get:
      operationId: metrics
      summary: Metrics for Prometheus
      responses:
        "200": { description: The metrics., content: { text/plain: { schema: { type: string } }, application/openmetrics-text: { schema: { type: string } } } }
components:
  securitySchemes:
    onlineKey:
      type: http
      scheme: bearer
      description: The middle line of the PEM file of a key that `--amend-key` names.
  schemas:
    Change:
      description: One way in which a proof's pages may depart from their template. The borrower supplies it, so escape it.
      type: object
      required: [place, name]
      properties:
        id: { type: string, description: The same for this change in every proof. }
        place: { type: string }
        name: { type: string }
        sentence: { type: string, description: The change in plain words. }
        before: { type: string, description: What the page has before it. }
        old: { type: string, description: What the template expects there. }
        new: { type: string, description: What the page has instead. }
        after: { type: string, description: What the page has after it. }
        markup: { type: string, description: "For an edit, its tags and texts." }
        cautions: { type: array, items: { type: string }, description: What accepting it would take on trust. }
        standing: { type: string, enum: [accepted, open, needs_author, needs_probe, needs_template] }
    Refusal:
      type: object
      required: [valid, error]
      properties:
        valid: { type: boolean, description: Always false. }
        genuine: { type: boolean, description: True if the proof is genuine but isn't what you expect. }
        reason:
          type: string
          description: >-
            The unmet expectation, such as `bind`, `age`, `changed`, `link`, `holder` or `revoked`. It is `open_template`
            if the template leaves part of a page unread, and the service wasn't started with `--allow-open-template`.
        changes:
          type: array
          description: With the reason `changed`, each of the proof's changes, accepted or not.
          items: { $ref: "#/components/schemas/Change" }
        error: { $ref: "#/components/schemas/Problem" }
    Problem:
      type: object
      required: [kind, party, message]
      properties:
        kind: { type: string, description: "A stable name, such as `policy`, `attestation` or `format`." }
        party: { type: string, description: "`borrower` if the proof is at fault, and otherwise `local`." }
        message: { type: string, description: "For people. It may quote the proof, so escape it." }
        advice: { type: string }
        retry_after_ms: { type: integer }
    Report:
      description: What a proof shows, with its first session. Its texts are the bank's and the borrower's, so escape them.
      allOf:
        - $ref: "#/components/schemas/Session"
        - type: object
          required: [genuine, bind, fields, at_least, at_most, equals, labels, holes, chosen, findings, also_shown, cautions]
          properties:
            valid: { type: boolean, description: "True, or absent under `--inspect`." }
            genuine: { type: boolean }
            bind: { type: string, nullable: true, description: The reference that the proof is bound to. }
            fields:
              type: object
              description: "Each shown field's text: a string, a list of strings, or null if the page lacks it."
              additionalProperties: true
            at_least: { type: object, additionalProperties: { type: string }, description: Each lower bound. }
            at_most: { type: object, additionalProperties: { type: string }, description: Each upper bound. }
            equals: { type: object, additionalProperties: { type: string }, description: What each compared field equals. }
            labels: { type: object, additionalProperties: { type: string }, description: What people call each field. }
            beside: { type: object, additionalProperties: { type: array, items: { type: string } }, description: The words beside each amount. }
            holes: { type: object, additionalProperties: { type: string }, description: Each shown value in a request. }
            chosen: { type: object, additionalProperties: { type: string }, description: What the borrower chose. }
            findings: { type: array, items: { $ref: "#/components/schemas/Finding" } }
            also_shown:
              type: array
              description: The values that selectors tested.
              items:
                type: object
                properties: { text: { type: string }, count: { type: integer } }
            ignored:
              type: array
              description: The names that the bank has added to its pages. In a valid proof, amendments cover them all.
              items:
                type: object
                properties: { place: { type: string }, name: { type: string } }
            changes: { type: array, items: { $ref: "#/components/schemas/Change" }, description: Those in plain words. }
            tables:
              type: array
              description: The transactions that the template shows. Amounts are plain numbers, below zero for money that went out.
              items:
                type: object
                properties:
                  label: { type: string }
                  request_index: { type: integer }
                  whole: { type: boolean, description: Whether these are proved to be all rows of the period. }
                  summary: { type: string }
                  from: { type: [string, "null"] }
                  to: { type: [string, "null"] }
                  account: { type: [string, "null"] }
                  money_in: { type: string }
                  money_out: { type: string }
                  uncounted:
                    type: array
                    description: The cells of each row that moved no money, such as a declined payment. No sum has them.
                    items: { type: object, additionalProperties: { type: string } }
                  rows:
                    type: array
                    items:
                      type: object
                      properties:
                        id: { type: [string, "null"] }
                        date: { type: string }
                        amount: { type: string }
                        memo: { type: string }
                        balance: { type: [string, "null"] }
                        cells: { type: object, additionalProperties: { type: string } }
            documents:
              type: array
              description: The files that the template shows whole.
              items:
                type: object
                properties:
                  label: { type: string }
                  request_index: { type: integer }
                  extension: { type: string }
                  summary: { type: string }
                  base64: { type: string }
            needs_consent: { type: array, items: { type: object }, description: Empty for a lender. }
            cautions:
              type: array
              items: { type: string }
              description: How the proof is weaker than usual. Show them to whoever decides.
            template:
              type: object
              nullable: true
              required: [hash, json]
              properties: { title: { type: string, nullable: true }, hash: { type: string }, json: { type: string } }
            trust:
              type: object
              nullable: true
              description: When the trust file was issued. It knows of no later revocation.
              required: [issued, age_ms]
              properties: { issued: { type: string, format: date-time }, age_ms: { type: integer, format: int64 } }
            sessions:
              type: array
              items: { $ref: "#/components/schemas/Session" }
              description: "With a template, every fetch of every request."
    Finding:
      type: object
      required: [name, label, kind, text, matches, picked]
      properties:
        name: { type: string, description: The field's name or selector. }
        label: { type: string }
        kind: { type: string, description: "What is established, such as `shown` or `at_least`." }
        text: { type: string, description: The whole finding in a sentence. }
        claim: { type: string, description: "For a test under a template of version 3, that sentence without the label." }
        scope: { type: string, nullable: true, description: Which of several matches it is about. }
        matches: { type: integer }
        picked: { type: boolean, description: Whether the borrower picked the match. }
        is_whole: { type: boolean, description: Whether its one match is all that there is. }
    Session:
      type: object
      required: [server, time, time_ms, session, request_index, position, log_index, notary, status, request, response]
      properties:
        server: { type: string, description: The host that answered. }
        time: { type: string, format: date-time }
        time_ms: { type: integer, format: int64 }
        session: { type: string, description: "The session's id. Keep it, to know the proof again." }
        request_index: { type: integer, description: The request's place in the template. }
        position: { type: integer, description: How many requests the session carried before this one. }
        log_index: { type: integer, format: int64 }
        notary: { type: string }
        fresh_handshake: { type: boolean }
        tls:
          type: object
          nullable: true
          properties: { version: { type: string }, alpn: { type: boolean }, asked_for_ticket: { type: boolean } }
        certificate:
          type: object
          nullable: true
          properties:
            names: { type: array, items: { type: string } }
            key: { type: string, description: The SHA-256 of the server's key. }
            may_know_client: { type: boolean }
        status: { type: integer }
        request:
          type: object
          required: [method, target, headers, body]
          properties:
            method: { type: string }
            target: { type: string }
            headers: { type: array, items: { $ref: "#/components/schemas/Header" } }
            body: { $ref: "#/components/schemas/Pieces" }
        response: { $ref: "#/components/schemas/Response" }
    Response:
      type: object
      required: [status_line, headers, body, trailers]
      properties:
        interim: { type: array, items: { $ref: "#/components/schemas/Response" } }
        status_line: { type: string }
        headers: { type: array, items: { $ref: "#/components/schemas/Header" } }
        body: { $ref: "#/components/schemas/Pieces" }
        chunk_extensions: { type: array, items: { $ref: "#/components/schemas/Pieces" } }
        trailers: { type: array, items: { $ref: "#/components/schemas/Header" } }
    Header:
      type: object
      required: [name, value]
      properties: { name: { type: string }, value: { $ref: "#/components/schemas/Pieces" } }
    Pieces:
      type: array
      description: Stretches of shown `text`, and counts of `hidden` bytes.
      items:
        type: object
        properties: { text: { type: string }, hidden: { type: integer } }
